package ringwatch.serve.iso;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.store.Aliases;

/**
 * A pacs.008 as a status of its whole group describes it. The status holds for each of its payments that the report does not list.
 *
 * @param messageId empty if it can find no payments
 * @param sumMinor of its payments
 * @param listed the report's transactions that may be of this message
 * @param isAnswered their lines answer the group too, if no more is known of it
 * @param isRejected a payment that the status misses would stand as a leg, though no money moved
 */
public record Bulk(
        Optional<String> messageId,
        Optional<Long> createdSeconds,
        Optional<BigDecimal> count,
        Optional<BigDecimal> sumMinor,
        List<FollowUp> listed,
        boolean isAnswered,
        boolean isRejected,
        IdSpaces spaces) {
    /**
     * How far the status reaches.
     *
     * @param payments those that take the group's status
     * @param doubt why saved payments may have been left out
     * @param gap why there may be payments that cannot be found
     */
    public record Cover(List<Name> payments, Optional<String> doubt, Optional<String> gap) {
        public static Cover inDoubt(String cause) {
            return new Cover(List.of(), Optional.of(cause), Optional.empty());
        }

        private static Cover ofNone(Optional<String> gap) {
            return new Cover(List.of(), Optional.empty(), gap);
        }
    }

    /** Banks may reuse a message's id, and two banks may have the same. */
    private record Sending(String idPrefix, long createdSeconds) {}

    /** Then the group's status adds nothing. */
    public boolean isAllListed() {
        return isAnswered && count.isPresent() && !statesMoreThan(listed.size());
    }

    public List<Name> aliases() {
        return messageId.stream()
                .flatMap(id -> spaces.prefixes().stream().map(prefix -> Aliases.ofOrigin(Identity.ofBulk(prefix, id))))
                .toList();
    }

    /**
     * Chooses the payments that take its status.
     *
     * @param known all that its aliases lead to
     * @param ofListed those that its listed transactions are about
     * @param unmatched how many of those transactions are about none
     */
    public Cover among(List<Transfer> known, Set<Name> ofListed, int unmatched) {
        var sendings = known.stream()
                .filter(it -> sendingOf(it).isPresent())
                .collect(groupingBy(it -> sendingOf(it).orElseThrow(), LinkedHashMap::new, toList()));
        sendings.keySet().removeIf(it -> createdSeconds.isPresent() && createdSeconds.get() != it.createdSeconds);
        if (sendings.values().stream().anyMatch(some -> hasAny(some, ofListed))) {
            sendings.values().removeIf(some -> !hasAny(some, ofListed));
        }
        if (sendings.size() > 1) {
            return Cover.inDoubt(
                    "several saved messages have the id " + shown() + ", and no OrgnlCreDtTm tells which is meant");
        }
        var own =
                sendings.isEmpty() ? List.<Transfer>of() : sendings.firstEntry().getValue();
        if (own.isEmpty()) {
            return Cover.ofNone(gapOfUnknownMessage());
        }
        var idPrefix = sendings.firstEntry().getKey().idPrefix;
        var resent = known.stream()
                .filter(it -> sendingOf(it).isEmpty() && it.id().toString().startsWith(idPrefix))
                .toList();
        return cover(own, resent, ofListed, unmatched, idPrefix);
    }

    /** Payments that came as JSON or before format 6 name no message, so only a count shows that a report lists them all. */
    private Optional<String> gapOfUnknownMessage() {
        var unknown = "no saved payment is known to have come first in the message " + shown();
        if (!isAnswered || statesMoreThan(listed.size())) {
            return Optional.of(unknown);
        }
        return Optional.of(unknown + ", and no OrgnlNbOfTxs shows that the report lists all of it."
                        + " Whatever else it held still stands. Send those rejections as JSON")
                .filter(_ -> isRejected && count.isEmpty());
    }

    private Cover cover(List<Transfer> own, List<Transfer> resent, Set<Name> ofListed, int unmatched, String idPrefix) {
        int byCount = count.map(BigDecimal.valueOf(own.size())::compareTo).orElse(-1);
        int bySum = sumMinor.map(sumOf(own)::compareTo).orElse(-1);
        if (byCount > 0 || bySum > 0 || (byCount == 0 && sumMinor.isPresent() && bySum != 0)) {
            return Cover.inDoubt("the saved message " + shown() + " does not fit OrgnlNbOfTxs or OrgnlCtrlSum");
        }
        boolean isBorneOut = byCount == 0 || bySum == 0 || createdSeconds.isPresent() || hasAny(own, ofListed);
        if (!isBorneOut && spaces.prefixes().size() > 1 && !idPrefix.isEmpty()) {
            return Cover.ofNone(Optional.of("nothing shows that a bank's message " + shown()
                    + " is meant. OrgnlCreDtTm, OrgnlNbOfTxs or OrgnlCtrlSum would"));
        }
        var unlisted = unlisted(own, ofListed);
        var strays = unlisted(resent, ofListed);
        int accounted = ofListed.size() + unlisted.size() + strays.size();
        boolean lacksSome = count.isPresent()
                ? statesMoreThan(accounted + unmatched)
                : sumMinor.isPresent() && bySum < 0 && accounted == own.size() && unmatched == 0;
        return new Cover(
                unlisted,
                strays.stream()
                        .findFirst()
                        .map(id -> strays.size() + " of the ids in the message " + shown() + ", such as "
                                + id.toString().substring(idPrefix.length()) + ", came first in another"),
                Optional.of("the message " + shown() + " had more payments than the " + accounted + " that are known")
                        .filter(_ -> lacksSome));
    }

    private Optional<Sending> sendingOf(Transfer saved) {
        var origin = saved.print().origin();
        return origin == null
                ? Optional.empty()
                : spaces.prefixes().stream()
                        .filter(prefix -> saved.id().toString().startsWith(prefix)
                                && origin.bulk() == Identity.ofBulk(prefix, messageId.orElseThrow()))
                        .findFirst()
                        .map(prefix -> new Sending(prefix, origin.createdSeconds()));
    }

    private boolean statesMoreThan(int payments) {
        return count.filter(it -> it.compareTo(BigDecimal.valueOf(payments)) > 0)
                .isPresent();
    }

    private String shown() {
        return BadInput.shown(messageId.orElse("that it names"));
    }

    private static List<Name> unlisted(List<Transfer> some, Set<Name> ofListed) {
        return some.stream()
                .map(Transfer::id)
                .filter(id -> !ofListed.contains(id))
                .toList();
    }

    private static boolean hasAny(List<Transfer> some, Set<Name> ids) {
        return some.stream().map(Transfer::id).anyMatch(ids::contains);
    }

    private static BigDecimal sumOf(List<Transfer> some) {
        return some.stream().map(it -> BigDecimal.valueOf(it.amountMinor())).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
