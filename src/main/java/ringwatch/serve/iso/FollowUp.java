package ringwatch.serve.iso;

import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;

/** One transaction of a status report, a return or a recall. Asking for what it does not say rightly throws {@link BadInput}. */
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

    /** Of a header, a group or a transaction. */
    static final List<String> PATHS = Stream.of(
                    Stream.of(
                            "MsgId",
                            "NbOfTxs",
                            "CtrlSum",
                            "TtlRtrdIntrBkSttlmAmt",
                            "OrgnlMsgId",
                            "OrgnlMsgNmId",
                            "GrpSts",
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

    /** With these, a node's own report rejects a message. The transfer that has its id, if any, stands. */
    private static final Set<String> OWN_REFUSALS = Set.of("conflict", "refused", "invalid");

    private static final int MAX_REASON_CHARS = 35;

    private final Kind kind;
    private final String element;
    private final Elements header;
    private final List<Elements> groups;
    private final Elements own;
    private final int number;

    FollowUp(Kind kind, String element, Elements header, List<Elements> groups, Elements own, int number) {
        this.kind = kind;
        this.element = element;
        this.header = header;
        this.groups = groups;
        this.own = own;
        this.number = number;
    }

    /** Why it can be about no saved payment, whatever ids those have. */
    public Optional<String> obstacle() {
        if (kind == Kind.UNREAD) {
            throw new BadInput(BadInput.shown(element) + ": not read, expected " + FollowUpReader.A_MESSAGE);
        }
        return messageKinds()
                .filter(name -> !PAYMENT.matcher(name).matches())
                .findFirst()
                .map(name -> "it is about a " + BadInput.shown(name) + ", and not about a pacs.008")
                .or(this::lackOfIds);
    }

    private boolean hasId() {
        return own.id("OrgnlUETR").isPresent() || own.id("OrgnlTxId").isPresent();
    }

    /** Payers reuse an end-to-end id, so it takes the amount too. */
    private boolean hasOnlyPlace() {
        return !hasId() && messages().size() == 1 && endToEnd().isPresent() && amount().isPresent();
    }

    /** Translation from MT cuts an id short, and ends it with a plus. */
    private Optional<String> endToEnd() {
        return own.id("OrgnlEndToEndId").filter(id -> !id.endsWith("+"));
    }

    private Optional<Elements.Value> amount() {
        return own.one("OrgnlIntrBkSttlmAmt").or(() -> own.one("OrgnlTxRef/IntrBkSttlmAmt"));
    }

    private Optional<String> lackOfIds() {
        if (hasId() || hasOnlyPlace()) {
            return Optional.empty();
        }
        var messages = messages();
        return Optional.of("it has neither OrgnlUETR nor OrgnlTxId, and no other id finds a transfer"
                + (messages.size() == 1 ? " of the message " + BadInput.shown(messages.getFirst()) : ""));
    }

    /** Its payment, for a sender with these id spaces. */
    public Sought soughtIn(IdSpaces spaces, Currency currency) {
        var original = new Original(
                own.id("OrgnlUETR"),
                own.id("OrgnlTxId"),
                endToEnd(),
                messages(),
                amount().map(stated -> isIn(currency, stated) ? Amounts.parse(stated.text(), currency) : 0),
                StatedAccount.of(Party.PAYER, own),
                StatedAccount.of(Party.PAYEE, own),
                stake());
        return hasOnlyPlace() ? new PlaceSearch(original, spaces) : new OriginalSearch(original, spaces);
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
    public Optional<OutcomeRules.Wish> outcome(Currency currency) {
        var reason = Stream.concat(
                        reasons().filter(OutcomeRules::meansDuplicate),
                        explanations().filter(OutcomeRules::tellsOfDuplicate))
                .findFirst()
                .or(() -> reasons().findFirst().filter(code -> code.length() <= MAX_REASON_CHARS))
                .orElse("");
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
                    returnId(),
                    Amounts.parse(returned.text(), currency),
                    kept,
                    reason,
                    own.id("RtrId").isEmpty(),
                    null));
        }
        if (isRejection()) {
            return Optional.of(new OutcomeRules.Wish(PaymentOutcome.Kind.REJECTED, "", 0, 0, reason));
        }
        return Optional.of(new OutcomeRules.Wish(PaymentOutcome.Kind.SETTLED, "", 0, 0, reason))
                .filter(_ -> List.of("ACSC", "ACCC").contains(status()));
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

    /** Those of the groups that need no line of their own beside this transaction's. A rejection needs one unless it is surely this one's. */
    List<Elements> groupsAnswered() {
        try {
            var candidates = ownGroups();
            return candidates.stream()
                    .filter(group -> candidates.size() == 1
                            || group.all("GrpSts").stream()
                                    .noneMatch(it -> it.text().equals("RJCT")))
                    .toList();
        } catch (BadInput _) {
            return List.of(); // Its own line gives the fault.
        }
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
