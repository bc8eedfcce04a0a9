import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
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
        Certificate certificate = readCertificate(generation.resolve("cert.pem"));
        Certificate root = readCertificate(generation.resolve("bundle.pem"));
        var key = KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));

        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("identity", key, new char[0], new Certificate[] {certificate});
        store.setCertificateEntry("root", root);
        var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(store, new char[0]);
        var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return context;
    }

    static Certificate readCertificate(Path path) throws Exception {
        return CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(Files.readAllBytes(path)));
    }
}
