package ringwatch.serve.iso;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.input.NonValues;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.Duplicates;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;
import ringwatch.store.Aliases;

/** One transaction or group of a status report, a return or a recall. Asking for what it does not say rightly throws {@link BadInput}. */
public final class FollowUp {
    /** The kinds of message. */
    public enum Kind {
        STATUS("StsRsnInf"),
        RETURN("RtrRsnInf"),
        RECALL("CxlRsnInf"),
        /** Any other message in the same document. It is answered, so that it cannot pass for read. */
        UNREAD("");

        private final String reasons;

        Kind(String reasons) {
            this.reasons = reasons;
        }

        private Stream<String> reasonPaths() {
            return Stream.of(reasons + "/Rsn/Cd", reasons + "/Rsn/Prtry");
        }

        private String explanationPath() {
            return reasons + "/AddtlInf";
        }
    }

    /** Who sent it, and to what cluster. */
    public record Context(IdSpaces spaces, Currency currency, ZoneId zone, Duplicates duplicates) {}

    /** Of a header, a group or a transaction. */
    static final List<String> PATHS = Stream.of(
                    Stream.of(
                            "MsgId",
                            "NbOfTxs",
                            "CtrlSum",
                            "TtlRtrdIntrBkSttlmAmt",
                            "OrgnlMsgId",
                            "OrgnlMsgNmId",
                            "OrgnlCreDtTm",
                            "OrgnlNbOfTxs",
                            "OrgnlCtrlSum",
                            "NbOfTxsPerSts/DtldNbOfTxs",
                            "NbOfTxsPerSts/DtldSts",
                            "GrpSts",
                            "OrgnlInstrId",
                            "OrgnlGrpInf/OrgnlMsgId",
                            "OrgnlGrpInf/OrgnlMsgNmId",
                            "OrgnlUETR",
                            "OrgnlTxId",
                            "OrgnlEndToEndId",
                            "OrgnlIntrBkSttlmAmt",
                            "OrgnlTxRef/IntrBkSttlmAmt",
                            "TxSts",
                            "RtrId",
                            "RtrdIntrBkSttlmAmt",
                            "ChrgsInf/Amt",
                            "CompstnAmt"),
                    Stream.of(Kind.STATUS, Kind.RETURN, Kind.RECALL).flatMap(Kind::reasonPaths),
                    Stream.of(Kind.STATUS, Kind.RETURN).map(Kind::explanationPath),
                    Stream.of(Party.PAYER, Party.PAYEE).flatMap(StatedAccount::paths))
            .flatMap(paths -> paths)
            .toList();

    /** An MT103 with any other ending may be a return. */
    private static final Pattern PAYMENT = Pattern.compile("(?i)pacs\\.?008.*|MT ?103\\W?(STP|REMIT)?");

    private static final Pattern RETURN = Pattern.compile("(?i)pacs\\.?004.*");
    private static final List<String> SETTLEMENTS = List.of("ACSC", "ACCC");

    /** With these, a node's own report rejects a message. The transfer that has its id, if any, stands. */
    private static final Set<String> OWN_REFUSALS = Set.of("conflict", "refused", "invalid");

    private static final int MAX_REASON_CHARS = 35;

    private final Kind kind;
    private final String element;
    private final Elements header;
    private final List<Elements> groups;
    private final Elements own;
    private final int number;

    /** The number of its message in the document. */
    private final int sending;

    /** For a group, the transactions that may belong to it. */
    private final List<FollowUp> listed;

    FollowUp(Kind kind, String element, Elements header, List<Elements> groups, Elements own, int number, int sending) {
        this(kind, element, header, groups, own, number, sending, List.of());
    }

    private FollowUp(
            Kind kind,
            String element,
            Elements header,
            List<Elements> groups,
            Elements own,
            int number,
            int sending,
            List<FollowUp> listed) {
        this.sending = sending;
        this.kind = kind;
        this.element = element;
        this.header = header;
        this.groups = groups;
        this.own = own;
        this.number = number;
        this.listed = listed;
    }

    /** Empty if the group says nothing that the lines of its report's transactions do not answer. */
    static Optional<FollowUp> ofGroup(
            Kind kind, String element, Elements header, Elements group, List<FollowUp> transactions) {
        var listed = transactions.stream().filter(it -> it.mayBelongTo(group)).toList();
        var it = new FollowUp(kind, element, header, List.of(group), Elements.NONE, 1, 1, listed);
        var status = Objects.requireNonNullElse(group.first("GrpSts"), "");
        boolean isFinal = status.equals("RJCT") || SETTLEMENTS.contains(status);
        boolean onlyHeadsOthers = kind == Kind.STATUS && status.isEmpty() && !transactions.isEmpty();
        return Optional.of(it)
                .filter(_ -> isFinal || it.hasUnlistedRejections() || (listed.isEmpty() && !onlyHeadsOthers));
    }

    private boolean mayBelongTo(Elements group) {
        var message = own.first("OrgnlGrpInf/OrgnlMsgId");
        return message == null || NonValues.isNone(message) || message.equals(group.first("OrgnlMsgId"));
    }

    /** By the numbers that a group which is not rejected whole gives for each status. */
    private boolean hasUnlistedRejections() {
        var statuses = groups.getFirst().readable("NbOfTxsPerSts/DtldSts");
        var numbers = groups.getFirst().readable("NbOfTxsPerSts/DtldNbOfTxs");
        long rejected = listed.stream()
                .filter(it -> "RJCT".equals(it.own.first("TxSts")))
                .count();
        return !"RJCT".equals(groups.getFirst().first("GrpSts"))
                && IntStream.range(0, Math.min(statuses.size(), numbers.size()))
                        .filter(i -> statuses.get(i).text().equals("RJCT"))
                        .mapToObj(i -> Totals.number(numbers.get(i).text()).orElse(BigDecimal.ZERO))
                        .anyMatch(stated -> stated.compareTo(BigDecimal.valueOf(rejected)) > 0);
    }

    /** For a group whose one status holds for all of a message's payments that are not listed. */
    public Optional<Bulk> bulk(Context context) {
        if (kind != Kind.STATUS || own != Elements.NONE || groups.isEmpty()) {
            return Optional.empty();
        }
        var group = groups.getFirst();
        var message = group.id("OrgnlMsgId");
        boolean isKnown = message.isPresent() && otherKind().isEmpty();
        if (List.of("", "PART").contains(status()) || hasUnlistedRejections() || (!isKnown && listed.isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(new Bulk(
                message.filter(_ -> isKnown),
                Identity.seconds(group.first("OrgnlCreDtTm"), context.zone),
                Totals.number(group.first("OrgnlNbOfTxs")),
                Totals.number(group.first("OrgnlCtrlSum"))
                        .map(sum -> sum.movePointRight(context.currency.getDefaultFractionDigits())),
                listed,
                listed.stream()
                        .anyMatch(
                                it -> !status().equals("RJCT") || it.ownGroups().size() == 1),
                status().equals("RJCT"),
                context.spaces));
    }

    /** Why it is {@linkplain #soughtIn sought} nowhere. */
    public String obstacle() {
        var messages = messages();
        if (own == Elements.NONE && !groups.isEmpty() && hasUnlistedRejections()) {
            return "its NbOfTxsPerSts has rejections that the report does not list";
        }
        return otherKind()
                .filter(_ -> !rejectsAReturn())
                .map(name -> "it is about a " + BadInput.shown(name) + ", and not about a pacs.008")
                .orElse("it has neither OrgnlUETR nor OrgnlTxId, and no other id finds a transfer"
                        + (messages.size() == 1 ? " of the message " + BadInput.shown(messages.getFirst()) : ""));
    }

    private Optional<String> otherKind() {
        return messageKinds().filter(name -> !PAYMENT.matcher(name).matches()).findFirst();
    }

    private boolean isAboutAReturn() {
        var kinds = messageKinds().toList();
        return kinds.isEmpty()
                ? own.id("OrgnlInstrId").filter(EndToEndSearch::isOfPixReturn).isPresent()
                : kinds.stream().allMatch(RETURN.asMatchPredicate());
    }

    private boolean rejectsAReturn() {
        return kind == Kind.STATUS && isAboutAReturn() && isRejection();
    }

    /** Translation from MT cuts an id short, and ends it with a plus. */
    private Optional<String> endToEnd() {
        return own.id("OrgnlEndToEndId").filter(id -> !id.endsWith("+"));
    }

    private Optional<Elements.Value> amount() {
        return own.one("OrgnlIntrBkSttlmAmt").or(() -> own.one("OrgnlTxRef/IntrBkSttlmAmt"));
    }

    /** Its payment. Empty if it can be about no saved one, whatever ids those have. */
    public Optional<Sought> soughtIn(Context context) {
        if (kind == Kind.UNREAD) {
            throw new BadInput(BadInput.shown(element) + ": not read, expected " + FollowUpReader.A_MESSAGE);
        } else if (rejectsAReturn()) {
            return soughtByReturn(context);
        } else if (otherKind().isPresent()) {
            return Optional.empty();
        }
        var original = new Original(
                own.id("OrgnlUETR"),
                own.id("OrgnlTxId"),
                endToEnd(),
                messages(),
                amountMinor(context.currency),
                StatedAccount.of(Party.PAYER, own),
                StatedAccount.of(Party.PAYEE, own),
                stake());
        return search(original, own.id("OrgnlInstrId"), context.spaces);
    }

    /** Its message, amount and accounts are the return's, and so may be its {@code TxId} and {@code InstrId}. */
    private Optional<Sought> soughtByReturn(Context context) {
        var uetr = own.id("OrgnlUETR");
        var original = new Original(
                uetr,
                own.id("OrgnlTxId").filter(_ -> uetr.isEmpty()),
                endToEnd(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Original.Stake.LEAVES_IT_STANDING);
        var ofPayment = search(original, Optional.empty(), context.spaces);
        var aliases = returnIds().stream()
                .map(id -> Aliases.ofReturn(messageOfReturn(), id))
                .toList();
        return aliases.isEmpty()
                ? ofPayment
                : Optional.of(new ReturnSearch(aliases, ofPayment, ofReturned(original), context.spaces));
    }

    /** All that it says of a payment which its return has led to. Some schemes give a return's own id as its end-to-end id. */
    private Original ofReturned(Original sought) {
        return new Original(
                sought.uetr(),
                sought.txId(),
                sought.endToEnd().filter(id -> !returnIds().contains(id)),
                List.of(),
                Optional.empty(),
                StatedAccount.of(Party.PAYER, own),
                StatedAccount.of(Party.PAYEE, own),
                sought.stake());
    }

    private static Optional<Sought> search(Original original, Optional<String> instruction, IdSpaces spaces) {
        return original.ids().isEmpty()
                ? EndToEndSearch.of(original, instruction, spaces)
                : Optional.of(new OriginalSearch(original, spaces));
    }

    /** 0 if it is in another currency. */
    private Optional<Long> amountMinor(Currency currency) {
        return amount().map(stated -> isIn(currency, stated) ? Amounts.parse(stated.text(), currency) : 0);
    }

    private List<String> returnIds() {
        return Stream.of("OrgnlTxId", "OrgnlInstrId")
                .flatMap(path -> own.id(path).stream())
                .distinct()
                .toList();
    }

    /** Of a status. 0 if it names none or several. */
    private long messageOfReturn() {
        var messages = messages();
        return messages.size() == 1 ? Fingerprint.longDigest(messages.getFirst()) : 0;
    }

    private Original.Stake stake() {
        if (!isRejection()) {
            return kind == Kind.RETURN ? Original.Stake.UNDOES_IT : Original.Stake.LEAVES_IT_STANDING;
        }
        boolean namesAMessage =
                !groups.isEmpty() || own.one("OrgnlGrpInf/OrgnlMsgId").isPresent();
        return namesAMessage && messageKinds().findAny().isEmpty()
                ? Original.Stake.UNDOES_IT_OR_ITS_RETURN
                : Original.Stake.UNDOES_IT;
    }

    private List<String> messages() {
        return own.id("OrgnlGrpInf/OrgnlMsgId")
                .map(List::of)
                .orElseGet(() -> groups.stream()
                        .flatMap(group -> group.id("OrgnlMsgId").stream())
                        .toList());
    }

    private Stream<String> messageKinds() {
        return own.id("OrgnlGrpInf/OrgnlMsgNmId")
                .map(Stream::of)
                .orElseGet(() -> ownGroups().stream().flatMap(group -> group.id("OrgnlMsgNmId").stream()));
    }

    private boolean isRejection() {
        if (!status().equals("RJCT")) {
            return false;
        }
        var refusal = reasons().filter(OWN_REFUSALS::contains).findFirst();
        if (refusal.isPresent()
                && header.id("MsgId").filter(Pacs002Writer::isOwnId).isEmpty()) {
            throw new BadInput(
                    "StsRsnInf: with the reason " + refusal.get() + " a node refuses a message and leaves the"
                            + " transfer standing, but this report is no node's. If the payment is rejected, send that as JSON");
        }
        return refusal.isEmpty();
    }

    /** Nothing if it tells of none. */
    public Optional<OutcomeRules.Wish> outcome(Context context) {
        var currency = context.currency;
        // A copy of a whole message may be turned away for its first transaction.
        var ofCopy = Stream.concat(Stream.of(this), listed.stream().filter(_ -> isRejection()))
                .flatMap(it -> it.stated().ofACopy(context.duplicates).stream())
                .findFirst();
        // A node's own report says what the cluster knows already.
        var unknown = stated().firstPrivateCode()
                .filter(_ -> context.duplicates.ownCodes() == null
                        && header.id("MsgId").filter(Pacs002Writer::isOwnId).isEmpty());
        var reason = ofCopy.or(
                        () -> unknown.or(() -> reasons().findFirst()).filter(code -> code.length() <= MAX_REASON_CHARS))
                .orElse("");
        var sign = ofCopy.isPresent()
                ? Duplicates.Sign.COPY
                : unknown.isPresent() ? Duplicates.Sign.UNKNOWN_CODE : Duplicates.Sign.NONE;
        if (kind == Kind.RETURN) {
            var returned = own.one("RtrdIntrBkSttlmAmt")
                    .orElseThrow(() -> BadInput.missing("RtrdIntrBkSttlmAmt", "the amount that is returned"));
            if (!isIn(currency, returned)) {
                throw new BadInput(
                        "RtrdIntrBkSttlmAmt",
                        String.valueOf(returned.currency()),
                        currency + ", the settlement currency");
            }
            long kept = sum("ChrgsInf/Amt", currency) - sum("CompstnAmt", currency);
            return Optional.of(new OutcomeRules.Wish(
                    PaymentOutcome.Kind.RETURNED,
                    List.of(returnId()),
                    Amounts.parse(returned.text(), currency),
                    kept,
                    reason,
                    sign,
                    own.id("RtrId").isEmpty(),
                    header.id("MsgId").map(Fingerprint::longDigest).orElse(0L),
                    sending));
        } else if (rejectsAReturn()) {
            return Optional.of(new OutcomeRules.Wish(
                    PaymentOutcome.Kind.RETURN_REJECTED,
                    returnIds(),
                    amountMinor(currency).orElse(0L),
                    0,
                    reason,
                    sign,
                    !messages().isEmpty(),
                    messageOfReturn(),
                    sending));
        } else if (isRejection()) {
            return Optional.of(new OutcomeRules.Wish(PaymentOutcome.Kind.REJECTED, "", 0, reason, sign));
        }
        return Optional.of(new OutcomeRules.Wish(PaymentOutcome.Kind.SETTLED, "", 0, reason, Duplicates.Sign.NONE))
                .filter(_ -> SETTLEMENTS.contains(status()));
    }

    private StatedReasons stated() {
        return new StatedReasons(reasons().toList(), explanations().toList());
    }

    /** For a recall, the first of its reasons that means fraud. */
    public Optional<String> fraudReason() {
        return reasons()
                .filter(code -> kind == Kind.RECALL && List.of("FRAD", "FR01").contains(code))
                .findFirst();
    }

    /** Why it has no {@link #outcome}. */
    public String whyNoOutcome() {
        if (kind == Kind.RECALL) {
            return "a recall moves no money, and its reason is not fraud";
        }
        return switch (status()) {
            case "" -> "it has no status";
            case "RJCT" -> "it rejects a message that was not saved, and not the transfer";
            default -> "the status " + BadInput.shown(status()) + " is neither a settlement nor a rejection";
        };
    }

    private String status() {
        return kind != Kind.STATUS
                ? ""
                : own.one("TxSts").map(Elements.Value::text).orElseGet(this::groupsStatus);
    }

    private String groupsStatus() {
        var statuses = ownGroups().stream()
                .map(group -> group.one("GrpSts").map(Elements.Value::text).orElse(""))
                .distinct()
                .toList();
        if (statuses.size() > 1) {
            throw BadInput.missing("TxSts", "it or OrgnlGrpInf, as the report's groups differ in their status");
        }
        return statuses.isEmpty() ? "" : statuses.getFirst();
    }

    private Stream<String> reasons() {
        return withReasons()
                .flatMap(part -> kind.reasonPaths().flatMap(path -> part.all(path).stream()))
                .map(Elements.Value::text);
    }

    /** Of an undoing. They are all that shows what a scheme's own code means. */
    private Stream<String> explanations() {
        return withReasons()
                .filter(_ -> kind == Kind.RETURN || isRejection())
                .flatMap(part -> part.readable(kind.explanationPath()).stream())
                .map(Elements.Value::text);
    }

    /** Itself, and then each group that it could belong to. */
    private Stream<Elements> withReasons() {
        var status = status();
        var candidates = ownGroups();
        var alike = candidates.stream()
                .filter(group -> candidates.size() == 1
                        || group.one("GrpSts")
                                .filter(it -> it.text().equals(status))
                                .isPresent());
        return Stream.concat(Stream.of(own), alike);
    }

    /** All that it could belong to. */
    private List<Elements> ownGroups() {
        var message = own.id("OrgnlGrpInf/OrgnlMsgId");
        return groups.stream()
                .filter(group -> message.isEmpty() || message.equals(group.id("OrgnlMsgId")))
                .toList();
    }

    /** Equal returns of one payment are allowed, so only an id tells a resend. */
    private String returnId() {
        return Names.id(
                "RtrId",
                own.id("RtrId")
                        .or(() -> header.id("MsgId").map(message -> message + ":" + number))
                        .orElseThrow(() -> BadInput.missing("RtrId", "an id of the return, or GrpHdr/MsgId")));
    }

    /** What is in another currency cannot make a return whole. */
    private long sum(String path, Currency currency) {
        return own.all(path).stream()
                .filter(value -> isIn(currency, value) && !value.text().matches("[0.]+"))
                .mapToLong(value -> Amounts.parse(value.text(), currency))
                .reduce(0, (sum, next) -> Math.min(sum + next, Transfer.MAX_AMOUNT_MINOR));
    }

    private static boolean isIn(Currency currency, Elements.Value amount) {
        return currency.getCurrencyCode().equalsIgnoreCase(amount.currency());
    }
}
