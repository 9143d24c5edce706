package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import ringwatch.base.input.EventParser;

class FirstCountryTest {
    /** Other tests have loaded them in this process, so it takes a fresh copy of all classes. */
    @Test
    void theNamesOfCountriesAreReadBeforeAnyTransferComes() throws Exception {
        var path = new ArrayList<URL>();
        for (var entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            path.add(Path.of(entry).toUri().toURL());
        }
        var read = new ArrayList<String>();
        try (var fresh = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
            @Override
            public InputStream getResourceAsStream(String name) {
                read.add(name);
                return super.getResourceAsStream(name);
            }
        }) {
            ((Runnable) fresh.loadClass(Start.class.getName()).getConstructor().newInstance()).run();
        }

        assertThat(read).anyMatch(name -> name.endsWith("iso_3166-1.json"));
    }

    public static final class Start implements Runnable {
        @Override
        public void run() {
            var config = Served.CONFIG;
            var service = new FakeService();
            var parser = new EventParser(config.currency(), config.zone());
            new TransferRoutes(service, parser, new FormerNames(config, service), config.currency())
                    .addTo(new Routes());
        }
    }
}
