package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A PEM file as it was when it was read. Each method throws {@link BadCertificate} with the file's name. */
record Pem(Path file, String text) {
    static final String CERTIFICATE = "CERTIFICATE";

    private static final String BEGIN = "-----BEGIN";

    static Pem read(Path file) {
        try {
            return new Pem(file, Files.readString(file, ISO_8859_1));
        } catch (NoSuchFileException _) {
            throw new BadCertificate(file, "is missing");
        } catch (IOException e) {
            throw new BadCertificate(file, "cannot be read: " + e);
        }
    }

    static byte[] encode(String type, List<byte[]> contents) throws IOException {
        var text = new StringWriter();
        try (var out = new PemWriter(text)) {
            for (var content : contents) {
                out.writeObject(new PemObject(type, content));
            }
        }
        return text.toString().getBytes(ISO_8859_1);
    }

    /** At least one, in the file's order. */
    List<X509Certificate> certificates() {
        var found = new ArrayList<X509Certificate>();
        try {
            for (var item : items()) {
                if (item instanceof X509CertificateHolder holder) {
                    found.add(new JcaX509CertificateConverter().getCertificate(holder));
                }
            }
        } catch (IOException | CertificateException e) {
            throw damaged(e);
        }
        if (found.isEmpty()) {
            throw new BadCertificate(file, "holds no certificate in PEM");
        }
        return found;
    }

    PrivateKey key() {
        try {
            for (var item : items()) {
                if ((item instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : item) instanceof PrivateKeyInfo key) {
                    return new JcaPEMKeyConverter().getPrivateKey(key);
                }
            }
        } catch (IOException e) {
            throw damaged(e);
        }
        throw new BadCertificate(file, "holds no private key in PEM without a passphrase");
    }

    /** The parser would pass over an item that does not begin a line, as behind a byte order mark or another file's end. */
    private List<Object> items() throws IOException {
        var items = new ArrayList<>();
        try (var parser = new PEMParser(new StringReader(text.replace(BEGIN, "\n" + BEGIN)))) {
            for (var item = parser.readObject(); item != null; item = parser.readObject()) {
                items.add(item);
            }
        } catch (DecoderException | IllegalArgumentException e) {
            throw damaged(e);
        }
        return items;
    }

    private BadCertificate damaged(Exception cause) {
        return new BadCertificate(file, "is cut short or damaged: " + cause.getMessage());
    }

    /** It may hold a key. */
    @Override
    public String toString() {
        return file.toString();
    }
}
