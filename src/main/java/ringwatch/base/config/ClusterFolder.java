package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.model.Member;

/** Knows where everything lies in the folder that {@code --dir} names. Secrets are readable only by their owner. */
public final class ClusterFolder implements AdminAccess {
    private static final String SECRET = "rw-------";
    private static final String PUBLIC = "rw-r--r--";

    private final Path dir;
    private volatile ConfigFile.@Nullable Settings settings;

    public ClusterFolder(Path dir) {
        this.dir = dir.toAbsolutePath().normalize();
    }

    public Path dir() {
        return dir;
    }

    public boolean exists() {
        return Files.exists(configFile());
    }

    /** Makes a new cluster, with fresh secrets. */
    public ClusterConfig create(Blueprint blueprint) {
        try (var _ = lock()) {
            var config = prepare(blueprint, new SecureRandom().nextLong(), blueprint.shards(), null);
            complete(config, blueprint.tls());
            return config;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until no other command is creating the cluster, or starting or stopping its nodes, and keeps them out until closed. */
    public Closeable lock() throws IOException {
        Folders.create(dir);
        var file = FileChannel.open(lockFile(), CREATE, WRITE);
        takeFromRoot(lockFile());
        var _ = file.lock();
        return file;
    }

    public Path lockFile() {
        return dir.resolve("up.lock");
    }

    /** Writes all of a new cluster but its settings. Until {@link #complete}, nothing takes the folder for a cluster. */
    public ClusterConfig prepare(Blueprint blueprint, long keySeed, int shards, @Nullable UUID restoredFrom) {
        if (exists() || Files.exists(dir.resolve("data"))) {
            throw new IllegalArgumentException(dir + " already holds a cluster, or its data. Choose a new folder");
        }
        var token = Tokens.create();
        var config = new ClusterConfig(
                        UUID.randomUUID(),
                        keySeed,
                        shards,
                        blueprint.currency(),
                        blueprint.zone(),
                        blueprint.members(),
                        Tokens.hash(token),
                        blueprint.rebuildAfter(),
                        restoredFrom)
                .withDeadline(blueprint.deadline());
        try {
            var _ = addBackupKey(config.id());
            writeToken(token);
            if (blueprint.tls()) {
                issueCertificates(config);
            }
            for (var member : config.members()) {
                write(foundingMarker(member.id()), new byte[0], PUBLIC);
            }
            return config;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Could not make the certificates", e);
        }
    }

    /** Comes last, so that a crash leaves either a whole cluster or none. */
    public void complete(ClusterConfig config, boolean tls) {
        write(new ConfigFile.Settings(tls, config, null, config.firstFormat() >= 5 ? Tokens.random() : null));
    }

    private void write(ConfigFile.Settings next) {
        try {
            write(configFile(), ConfigFile.encode(next), SECRET);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ClusterConfig config() {
        return settings().cluster();
    }

    /** The nodes, as of the last {@code nodes} command that used this folder. The log has the last word. */
    public List<Member> members() {
        return roster().map(ConfigFile.Roster::members).orElseGet(() -> config().members());
    }

    /** A host that served another cluster may still have that one's. Only an earlier release wrote one that names no cluster. */
    private Optional<ConfigFile.Roster> roster() {
        return Optional.of(rosterFile())
                .filter(Files::exists)
                .map(file -> ConfigFile.read(file, ConfigFile.Roster.class))
                .filter(roster -> roster.cluster() == null
                        ? config().isOfEarlierRelease()
                        : config().id().equals(roster.cluster()));
    }

    public Member member(int id) {
        var members = members();
        return members.stream()
                .filter(member -> member.id() == id)
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("There is no node " + id + ". The nodes are "
                        + members.stream().map(Member::id).toList()));
    }

    /** The members that the cluster was not created with. */
    public List<Member> added() {
        return members().stream()
                .filter(member -> config().members().stream().noneMatch(first -> first.id() == member.id()))
                .toList();
    }

    /** The nodes that have left, as far as this folder shows. Ids only rise, so one that is missing below another never returns. */
    public List<Integer> left() {
        // One that names no cluster may be another's.
        var ids = roster()
                .filter(roster -> roster.cluster() != null)
                .map(ConfigFile.Roster::members)
                .orElseGet(() -> config().members())
                .stream()
                .map(Member::id)
                .toList();
        int highest = Stream.concat(ids.stream(), config().members().stream().map(Member::id))
                .reduce(0, Math::max);
        return IntStream.rangeClosed(0, highest)
                .boxed()
                .filter(id -> !ids.contains(id))
                .toList();
    }

    public void setMembers(List<Member> members) throws IOException {
        write(rosterFile(), ConfigFile.encode(new ConfigFile.Roster(config().id(), members)), PUBLIC);
    }

    /** What a node's host needs of this folder, by their paths in it. No other node's key is among them, nor the authority's. */
    public List<String> filesOf(int node) {
        var tls = tlsFiles(node);
        return Stream.of(
                        configFile(),
                        rosterFile(),
                        restorePlan(),
                        tls.authority(),
                        tls.certificate(),
                        tls.key(),
                        foundingMarker(node),
                        dataFolder(node))
                .filter(Files::exists)
                .map(file -> dir.relativize(file).toString())
                .toList();
    }

    /** Those of {@link #filesOf} that a renewal changes. */
    public List<String> certificatesOf(int node) {
        var tls = tlsFiles(node);
        return Stream.of(tls.authority(), tls.certificate(), tls.key())
                .map(file -> dir.relativize(file).toString())
                .toList();
    }

    /** Gives a further node a certificate, unless the operator has. Another authority's files are never overwritten. */
    public void provideCertificate(Member member) throws IOException, GeneralSecurityException {
        var files = tlsFiles(member.id());
        try {
            files.reload(member);
        } catch (BadCertificate bad) {
            var authority = ownAuthority()
                    .filter(_ -> isOursOrMissing(files))
                    .orElseThrow(() -> new IllegalArgumentException(bad.getMessage()
                            + ". Have your authority issue one for "
                            + NodeIdentity.subjectOf(member.id()) + " on " + member.host() + ", put it and its key in "
                            + files.certificate() + " and " + files.key()
                            + ", and run this again. Nothing was changed"));
            issue(authority, member);
        }
    }

    /** After a crash, do it again. */
    public void renewCertificates() throws IOException, GeneralSecurityException {
        var authority = ownAuthority()
                .filter(_ -> members().stream().allMatch(member -> isOursOrMissing(tlsFiles(member.id()))))
                .orElseThrow(() -> new IllegalArgumentException(
                        "Certificates in " + dir + " come from another authority, or " + authorityKeyFile()
                                + " is missing. Put that authority's new files in their place instead"));
        var others = new ArrayList<byte[]>();
        for (var trusted : Trust.in(authorityFile()).authorities()) {
            if (!Authority.isOf(config().id(), trusted)) {
                others.add(trusted.getEncoded());
            }
        }
        var bundle = new ByteArrayOutputStream();
        bundle.write(authority.own().certificate());
        bundle.write(Pem.encode(Pem.CERTIFICATE, others));
        write(authorityFile(), bundle.toByteArray(), PUBLIC);
        for (var member : members()) {
            issue(authority, member);
        }
    }

    private Optional<Authority> ownAuthority() throws GeneralSecurityException {
        return Authority.among(Trust.in(authorityFile()), config().id(), authorityKeyFile());
    }

    private boolean isOursOrMissing(Credentials files) {
        return !Files.exists(files.certificate())
                || Authority.isOf(
                        config().id(),
                        Pem.read(files.certificate()).certificates().getFirst());
    }

    @Override
    public String adminToken() {
        try {
            return Files.readString(tokenFile()).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The file of the token that this folder's bridges share. The first of them has one made. */
    public Path bridgeTokenFile(Supplier<String> newToken) throws IOException {
        var file = dir.resolve("bridge.token");
        if (!Files.exists(file)) {
            try (var _ = lock()) {
                if (!Files.exists(file)) {
                    write(file, (newToken.get() + "\n").getBytes(UTF_8), SECRET);
                }
            }
        }
        return file;
    }

    /** Puts a new admin token in the place of the old. After a crash between the two files, do it again. */
    public void replaceAdminToken() throws IOException {
        var old = settings();
        var token = Tokens.create();
        writeToken(token);
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        write(new ConfigFile.Settings(
                old.tls(), old.cluster().withAdminTokenHash(Tokens.hash(token)), nowMicros, old.sealingKey()));
        settings = null;
    }

    /** False if the folder has one already. */
    public boolean addSealingKey() {
        var old = settings();
        if (old.sealingKey() == null) {
            write(new ConfigFile.Settings(old.tls(), old.cluster(), old.rotatedMicros(), Tokens.random()));
            settings = null;
        }
        return old.sealingKey() == null;
    }

    public Path backupKeyFile() {
        return dir.resolve("backup.key");
    }

    /** There are none without the file. */
    public BackupKeys backupKeys() throws IOException {
        var file = backupKeyFile();
        return Files.notExists(file) ? new BackupKeys(file, List.of()) : BackupKeys.read(file);
    }

    /** The file keeps those that it has, also another cluster's. The caller holds the {@link #lock}. */
    public BackupKeys.Key addBackupKey(UUID cluster) throws IOException {
        var more = backupKeys().withNewKeyFor(cluster);
        write(more.file(), more.encode(), SECRET);
        return more.keys().getLast();
    }

    /** The token that {@code archive} prefers to the admin's. */
    public Path archiverTokenFile() {
        return dir.resolve("archiver.token");
    }

    public FolderSecrets secrets() {
        var now = settings();
        return new FolderSecrets(
                now.cluster().adminTokenHash(),
                Objects.requireNonNullElse(now.rotatedMicros(), 0L),
                now.sealingKey() == null ? null : new SealingKey(now.sealingKey()));
    }

    private void writeToken(String token) throws IOException {
        write(tokenFile(), (token + "\n").getBytes(UTF_8), SECRET);
    }

    /** Empty for a cluster without TLS, which listens on loopback only. */
    public Optional<Credentials> credentials(int node) {
        return authority().map(_ -> tlsFiles(node));
    }

    @Override
    public Optional<Path> authority() {
        return settings().tls() ? Optional.of(authorityFile()) : Optional.empty();
    }

    public URI url(Member member) {
        return URI.create((settings().tls() ? "https://" : "http://") + member.host() + ":" + member.port());
    }

    @Override
    public List<URI> graphUrls() {
        return members().stream().filter(Member::holdsGraph).map(this::url).toList();
    }

    public List<URI> urls() {
        return members().stream().map(this::url).toList();
    }

    /** Where a node keeps its state unless it is given another folder. */
    public Path dataFolder(int node) {
        return dir.resolve("data/node-" + node);
    }

    /** A file with its time of making, which lets a node with no data help found the cluster. The node deletes it once it has. */
    public Path foundingMarker(int node) {
        return dir.resolve("founding/node-" + node);
    }

    /** What a restored cluster was made from. */
    public Path restorePlan() {
        return dir.resolve("restore.plan");
    }

    public void writeRestorePlan(byte[] plan) throws IOException {
        write(restorePlan(), plan, PUBLIC);
    }

    private ConfigFile.Settings settings() {
        var known = settings;
        if (known == null) {
            if (!exists()) {
                throw new IllegalArgumentException(dir + " holds no cluster. Create one with `up` or `init`");
            }
            known = ConfigFile.read(configFile(), ConfigFile.Settings.class);
            settings = known;
        }
        return known;
    }

    private void issueCertificates(ClusterConfig config) throws GeneralSecurityException, IOException {
        var authority = new Authority(config.id());
        var own = authority.own();
        write(authorityFile(), own.certificate(), PUBLIC);
        write(authorityKeyFile(), own.key(), SECRET);
        for (var member : config.members()) {
            issue(authority, member);
        }
    }

    private void issue(Authority authority, Member member) throws GeneralSecurityException, IOException {
        var issued = authority.issue(member);
        var files = tlsFiles(member.id());
        write(files.certificate(), issued.certificate(), PUBLIC);
        write(files.key(), issued.key(), SECRET);
    }

    private Credentials tlsFiles(int node) {
        return new Credentials(
                authorityFile(), dir.resolve("tls/node-" + node + ".pem"), dir.resolve("tls/node-" + node + ".key"));
    }

    private Path authorityFile() {
        return dir.resolve("authority.pem");
    }

    private Path authorityKeyFile() {
        return dir.resolve("tls/authority.key");
    }

    private Path rosterFile() {
        return dir.resolve("nodes.json");
    }

    private Path configFile() {
        return dir.resolve("cluster.json");
    }

    public Path tokenFile() {
        return dir.resolve("admin.token");
    }

    private void write(Path file, byte[] content, String permissions) throws IOException {
        var folder = Folders.create(file.resolveSibling(""));
        var draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        Files.write(draft, content, WRITE, SYNC);
        handOver(draft, file);
        Files.move(draft, file, ATOMIC_MOVE);
        Folders.force(folder);
    }

    /** The nodes must be able to read what root writes for them. A file keeps its owner, and a new one gets the folder's. */
    private void handOver(Path draft, Path file) throws IOException {
        if (Files.exists(file)) {
            ownership(draft).setOwner(Files.getOwner(file));
        } else {
            takeFromRoot(draft);
        }
    }

    private void takeFromRoot(Path file) throws IOException {
        if (ownership(file).getOwner().getName().equals("root")) {
            ownership(file).setOwner(Files.getOwner(dir));
        }
    }

    private static PosixFileAttributeView ownership(Path file) {
        return Files.getFileAttributeView(file, PosixFileAttributeView.class, NOFOLLOW_LINKS);
    }
}
