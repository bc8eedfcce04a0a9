package harness

import "testing"

// companyScript creates a root and an intermediate, which signs the request in the directory $1.
const companyScript = `cd "$1"
printf 'basicConstraints=critical,CA:true\nkeyUsage=critical,keyCertSign,cRLSign\n' >ca.cnf
openssl req -x509 -newkey rsa:2048 -nodes -keyout root.key -subj '/O=Company/CN=Company root' -days 900 -addext keyUsage=critical,keyCertSign,cRLSign -out root.pem
openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-384 -nodes -keyout issuing.key -subj '/O=Company/CN=Company issuing CA' |
	openssl x509 -req -CA root.pem -CAkey root.key -days 800 -extfile ca.cnf -out issuing.pem
openssl x509 -req -in request.csr -CA issuing.pem -CAkey issuing.key -days 700 -copy_extensions copy -outform DER -out signed.der
openssl x509 -req -in request.csr -CA issuing.pem -CAkey issuing.key -days 700 -copy_extensions copy -subj '/O=Company/CN=Workloads' -out renamed.pem
openssl x509 -req -in request.csr -CA issuing.pem -CAkey issuing.key -days 700 -out leaf.pem
cat root.pem issuing.pem >parents.pem`

// SignWithCompanyCA signs the request.csr that `septet rsa deal` has written to directory. It writes signed.der, the CAs above
// that to parents.pem, their root also to root.pem, a certificate that is not a CA's to leaf.pem, and one with another
// subject to renamed.pem. It needs openssl.
func SignWithCompanyCA(t testing.TB, directory string) {
	t.Helper()
	Run(t, "sh", "-ec", companyScript, "sh", directory).Expect(0)
}
