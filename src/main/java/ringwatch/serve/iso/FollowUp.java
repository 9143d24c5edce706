package ringwatch.serve.iso;

import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.store.Aliases;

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
    }

    /** How well it fits a transfer. */
    public enum Fit {
        /** Something that it says of its payment differs. */
        NONE,
        /** Little but the {@code TxId} agrees, which a payment that is saved under its UETR may have too. That is no match, but enough to make another one unsure. */
        DOUBTFUL,
        GOOD
    }

    /** Of a header, a group or a transaction. */
    static final List<String> PATHS = Stream.concat(
                    Stream.of(
                            "MsgId",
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
                            "OrgnlTxRef/DbtrAcct/Id/IBAN",
                            "OrgnlTxRef/DbtrAcct/Id/Othr/Id",
                            "TxSts",
                            "RtrId",
                            "RtrdIntrBkSttlmAmt",
                            "ChrgsInf/Amt",
                            "CompstnAmt"),
                    Stream.of(Kind.STATUS, Kind.RETURN, Kind.RECALL).flatMap(Kind::reasonPaths))
            .toList();

    private static final Pattern PAYMENT = Pattern.compile("(?i)pacs\\.?008.*|MT ?103.*|UNKNOWN");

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
        var named = own.id("OrgnlGrpInf/OrgnlMsgNmId")
                .map(Stream::of)
                .orElseGet(() -> ownGroups().stream().flatMap(group -> group.id("OrgnlMsgNmId").stream()));
        return named.filter(name -> !PAYMENT.matcher(name).matches())
                .findFirst()
                .map(name -> "it is about a " + BadInput.shown(name) + ", and not about a pacs.008")
                .or(() -> Optional.of("it has neither OrgnlUETR nor OrgnlTxId, and no other id finds a transfer")
                        .filter(_ -> ids().isEmpty()));
    }

    /** Those that its payment could be saved under, in its bank's id space. */
    public List<String> ids() {
        return Stream.concat(uetrs().stream(), own.id("OrgnlTxId").stream())
                .distinct()
                .toList();
    }

    /** Its {@code TxId}, if it has no UETR to find a payment that is saved under one. */
    public Optional<String> loneTxId() {
        return own.id("OrgnlTxId").filter(_ -> uetrs().isEmpty());
    }

    /**
     * Takes a transfer that has one of its ids, and that id as the transfer spells it.
     *
     * @param isNamedByItsId whether the sender can mean no other payment by a transfer's id, as a bank by one of its own
     */
    public BiFunction<Transfer, String, Fit> fitness(Currency currency, Predicate<Transfer> isNamedByItsId) {
        // Translation from MT cuts an id short, and ends it with a plus.
        var endToEnd = own.id("OrgnlEndToEndId").filter(id -> !id.endsWith("+"));
        var amount = own.one("OrgnlIntrBkSttlmAmt")
                .or(() -> own.one("OrgnlTxRef/IntrBkSttlmAmt"))
                .map(stated -> isIn(currency, stated) ? Amounts.parse(stated.text(), currency) : 0);
        var uetrs = uetrs();
        var messages = own.id("OrgnlGrpInf/OrgnlMsgId")
                .map(List::of)
                .orElseGet(() -> groups.stream()
                        .flatMap(group -> group.id("OrgnlMsgId").stream())
                        .toList());
        var txId = own.id("OrgnlTxId").orElse("");
        var payer = own.id("OrgnlTxRef/DbtrAcct/Id/IBAN")
                .or(() -> own.id("OrgnlTxRef/DbtrAcct/Id/Othr/Id"))
                .map(account -> account.replace(" ", ""));
        // An id that repeats the TxId adds nothing to it.
        var otherEndToEnd = endToEnd.filter(id -> !id.equals(txId));
        var otherMessages = messages.stream().filter(id -> !id.equals(txId)).toList();
        return (saved, id) -> {
            boolean hasItsUetr = uetrs.contains(References.uetr(id));
            if (!(hasItsUetr || id.equals(txId))
                    || signs(saved, endToEnd, messages).contains(false)
                    || amount.filter(minor -> minor != saved.amountMinor()).isPresent()) {
                return Fit.NONE;
            }
            boolean isBorneOut = signs(saved, otherEndToEnd, otherMessages).contains(true)
                    || (amount.isPresent()
                            && payer.filter(saved.payer().toString()::equalsIgnoreCase)
                                    .isPresent());
            boolean txIdSuffices = uetrs.isEmpty()
                    && Aliases.wasSavedWith(txId, saved)
                    && (Uuids.isOne(id) || isNamedByItsId.test(saved));
            return hasItsUetr || isBorneOut || txIdSuffices ? Fit.GOOD : Fit.DOUBTFUL;
        };
    }

    /** Whether each agrees, of the ids that are both stated and known. */
    private static List<Boolean> signs(Transfer saved, Optional<String> endToEnd, List<String> messages) {
        return Stream.concat(
                        endToEnd.flatMap(id -> Identity.hadEndToEndId(saved, id)).stream(),
                        Identity.cameInOneOf(saved, messages).stream())
                .toList();
    }

    /** Nothing if it tells of none. */
    public Optional<OutcomeRules.Wish> outcome(Currency currency) {
        var reason = reasons()
                .findFirst()
                .filter(code -> code.length() <= MAX_REASON_CHARS)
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
                    PaymentOutcome.Kind.RETURNED, returnId(), Amounts.parse(returned.text(), currency), kept, reason));
        }
        return Optional.ofNullable(
                        switch (status()) {
                            case "ACSC", "ACCC" -> PaymentOutcome.Kind.SETTLED;
                            case "RJCT" ->
                                reasons().anyMatch(OWN_REFUSALS::contains) ? null : PaymentOutcome.Kind.REJECTED;
                            default -> null;
                        })
                .map(told -> new OutcomeRules.Wish(told, "", 0, 0, reason));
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
        var ofGroup = ownGroups().size() == 1 ? ownGroups().getFirst() : Elements.NONE;
        return kind != Kind.STATUS
                ? ""
                : own.one("TxSts")
                        .or(() -> ofGroup.one("GrpSts"))
                        .map(Elements.Value::text)
                        .orElse("");
    }

    /** Its own, and then those of its group. */
    private Stream<String> reasons() {
        return Stream.concat(Stream.of(own), ownGroups().size() == 1 ? ownGroups().stream() : Stream.empty())
                .flatMap(part -> kind.reasonPaths().flatMap(path -> part.all(path).stream()))
                .map(Elements.Value::text);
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

    /** Earlier releases saved a UETR as it was written. */
    private List<String> uetrs() {
        return own.id("OrgnlUETR").stream()
                .flatMap(written -> Uuids.isOne(written)
                        ? Stream.of(References.uetr(written), written, written.toUpperCase(Locale.ROOT))
                        : Stream.of(written))
                .toList();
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
