import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXRevocationChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Usage: java Client.java DIRECTORY URL STOP_FILE
 *
 * <p>Requests URL over mutual TLS, with the agent's files in DIRECTORY, until STOP_FILE exists.
 * Prints each response and exits at the first failure.
 */
public class Client {
    public static void main(String[] arguments) throws Exception {
        while (!Files.exists(Path.of(arguments[2]))) {
            var connection = (HttpsURLConnection) URI.create(arguments[1]).toURL().openConnection();
            connection.setSSLSocketFactory(createContext(Path.of(arguments[0])).getSocketFactory());
            try (var body = connection.getInputStream()) {
                System.out.print(new String(body.readAllBytes()));
            }
            connection.disconnect();
            Thread.sleep(100);
        }
    }

    static SSLContext createContext(Path directory) throws Exception {
        Path generation = directory.resolve("current").toRealPath();
        String keyText = Files.readString(generation.resolve("key.pem")).replaceAll("-----[A-Z ]+-----", "");
        Certificate certificate = CertificateFactory.getInstance("X.509").generateCertificate(readFile(generation.resolve("cert.pem")));
        var key = KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));

        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("identity", key, new char[0], new Certificate[] {certificate});
        var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(store, new char[0]);
        var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(new CertPathTrustManagerParameters(createTrustParameters(generation)));
        var context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return context;
    }

    /** Trusts every root of bundle.pem, and checks the server's certificate against crl.pem. */
    static PKIXBuilderParameters createTrustParameters(Path generation) throws Exception {
        var factory = CertificateFactory.getInstance("X.509");
        var anchors = new HashSet<TrustAnchor>();
        for (Certificate root : factory.generateCertificates(readFile(generation.resolve("bundle.pem")))) {
            anchors.add(new TrustAnchor((X509Certificate) root, null));
        }
        var checker = (PKIXRevocationChecker) CertPathBuilder.getInstance("PKIX").getRevocationChecker();
        checker.setOptions(Set.of(PKIXRevocationChecker.Option.PREFER_CRLS, PKIXRevocationChecker.Option.NO_FALLBACK,
                PKIXRevocationChecker.Option.ONLY_END_ENTITY));
        var lists = new CollectionCertStoreParameters(factory.generateCRLs(readFile(generation.resolve("crl.pem"))));
        var parameters = new PKIXBuilderParameters(anchors, null);
        parameters.addCertStore(CertStore.getInstance("Collection", lists));
        parameters.addCertPathChecker(checker);
        return parameters;
    }

    static ByteArrayInputStream readFile(Path path) throws Exception {
        return new ByteArrayInputStream(Files.readAllBytes(path));
    }
}
