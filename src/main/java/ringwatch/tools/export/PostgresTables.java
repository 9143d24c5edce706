package ringwatch.tools.export;

import java.util.List;

/** The statements that make, upgrade and fill the tables. One that fills takes the name of a setting that holds a page as JSON. */
final class PostgresTables {
    /** No IF NOT EXISTS: tables of these names without a bookmark are someone else's. Under a retention, ids can come again. */
    static final String CREATE = """
            CREATE TABLE decisions (
                id text COLLATE "C", position bigint NOT NULL, decision text NOT NULL,
                reasons text[] NOT NULL, decided_at timestamptz NOT NULL, rules_version bigint NOT NULL,
                PRIMARY KEY (id, position));
            CREATE TABLE alerts (
                id text COLLATE "C", kind text NOT NULL, transfer text COLLATE "C" NOT NULL,
                transfers text[] NOT NULL, accounts text[] NOT NULL, links text[], case_id text COLLATE "C" NOT NULL,
                announced_through bigint NOT NULL, made_at timestamptz NOT NULL, PRIMARY KEY (id, made_at));
            CREATE INDEX ON alerts (case_id);
            CREATE TABLE cases (
                id text COLLATE "C" PRIMARY KEY, kind text NOT NULL, accounts text[] NOT NULL,
                opened_at timestamptz NOT NULL);
            CREATE TABLE bookmark (one boolean PRIMARY KEY DEFAULT true CHECK (one), value text NOT NULL)""";

    private static final String ADD_TRANSFERS = """
            ALTER TABLE decisions ADD payer text COLLATE "C", ADD payee text COLLATE "C", ADD amount numeric,
                ADD currency text, ADD time timestamptz;
            CREATE TABLE resolutions (
                id text COLLATE "C", position bigint, action text NOT NULL, resolved_by text NOT NULL, why text NOT NULL,
                resolved_at timestamptz NOT NULL, PRIMARY KEY (id, position))""";

    private static final String ADD_STRENGTH = """
            ALTER TABLE decisions ADD weak_reasons text[] NOT NULL DEFAULT '{}';
            ALTER TABLE alerts ADD strength text NOT NULL DEFAULT 'strong', ALTER case_id DROP NOT NULL;
            ALTER TABLE resolutions ADD approved_by text""";

    private static final String ADD_OUTCOMES = """
            CREATE TABLE outcomes (
                transfer text COLLATE "C", position bigint, transfer_position bigint NOT NULL, outcome text NOT NULL,
                return_id text, amount numeric, reason text, told_by text NOT NULL, told_at timestamptz NOT NULL,
                PRIMARY KEY (transfer, position));
            CREATE TABLE changes (
                position bigint PRIMARY KEY, changed_at timestamptz NOT NULL, who text NOT NULL, token_id text,
                approved_by text, kind text NOT NULL, what jsonb NOT NULL)""";

    private static final String ADD_WATCHED = "ALTER TABLE decisions ADD watched_reasons text[] NOT NULL DEFAULT '{}'";

    /** A node that is yet to be upgraded names no strength, and all its findings are strong. */
    private static final String INSERT_DECISIONS = """
            INSERT INTO decisions (
                id, position, decision, reasons, decided_at, rules_version, payer, payee, amount, currency, time,
                weak_reasons, watched_reasons)
            SELECT id, position, decision, reasons, decided_at, rules_version, payer, payee, amount, currency, time,
                coalesce(weak_reasons, '{}'), coalesce(watched_reasons, '{}')
            FROM json_to_recordset(current_setting('%s')::json) AS item(
                id text, position bigint, decision text, reasons text[], decided_at timestamptz, rules_version bigint,
                payer text, payee text, amount numeric, currency text, time timestamptz, weak_reasons text[],
                watched_reasons text[])""";

    private static final String FILL_DECISIONS = """
            UPDATE decisions SET (payer, payee, amount, currency, time, weak_reasons, watched_reasons)
                = (item.payer, item.payee, item.amount, item.currency, item.time, coalesce(item.weak_reasons, '{}'),
                    coalesce(item.watched_reasons, '{}'))
            FROM json_to_recordset(current_setting('%s')::json) AS item(
                id text, position bigint, payer text, payee text, amount numeric, currency text, time timestamptz,
                weak_reasons text[], watched_reasons text[])
            WHERE decisions.id = item.id AND decisions.position = item.position
                AND (decisions.payer IS NULL OR decisions.weak_reasons <> item.weak_reasons
                    OR decisions.watched_reasons <> item.watched_reasons)""";

    private static final String INSERT_RESOLUTIONS = """
            INSERT INTO resolutions (id, position, action, resolved_by, why, resolved_at, approved_by)
            SELECT * FROM json_to_recordset(current_setting('%s')::json) AS item(
                id text, position bigint, action text, "by" text, why text, "at" timestamptz, approved_by text)""";

    private static final String INSERT_OUTCOMES = """
            INSERT INTO outcomes (transfer, position, transfer_position, outcome, return_id, amount, reason, told_by, told_at)
            SELECT * FROM json_to_recordset(current_setting('%s')::json) AS item(
                transfer text, position bigint, transfer_position bigint, outcome text, id text, amount numeric,
                reason text, "by" text, "at" timestamptz)""";

    private static final String INSERT_CHANGES = """
            INSERT INTO changes (position, changed_at, who, token_id, approved_by, kind, what)
            SELECT * FROM json_to_recordset(current_setting('%s')::json) AS item(
                position bigint, "at" timestamptz, who text, token_id text, approved_by text, kind text, what jsonb)""";

    private static final String INSERT_ALERTS = """
            INSERT INTO alerts (
                id, kind, transfer, transfers, accounts, links, case_id, announced_through, made_at, strength)
            SELECT id, kind, transfer, transfers, accounts, links, "case", announced_through, made_at,
                coalesce(strength, 'strong')
            FROM json_to_recordset(current_setting('%s')::json) AS item(
                id text, kind text, transfer text, transfers text[], accounts text[], links text[], "case" text,
                announced_through bigint, made_at timestamptz, strength text)""";

    private static final String INSERT_CASES = """
            INSERT INTO cases (id, kind, accounts, opened_at)
            SELECT * FROM json_to_recordset(current_setting('%s')::json) AS item(id text, kind text, accounts text[], opened_at timestamptz)
            ON CONFLICT DO NOTHING""";

    private PostgresTables() {}

    /** New tables begin in the first format too. No step rewrites a row, so the lock is brief. */
    static List<String> upgradesFrom(int format) {
        return List.of(ADD_TRANSFERS, ADD_STRENGTH, ADD_OUTCOMES, ADD_WATCHED).subList(format - 1, Bookmark.FORMAT - 1);
    }

    static String insertInto(Feed feed) {
        return switch (feed) {
            case DECISIONS, DECIDED_TRANSFERS -> INSERT_DECISIONS;
            case BACKFILL -> FILL_DECISIONS;
            case RESOLUTIONS -> INSERT_RESOLUTIONS;
            case OUTCOMES -> INSERT_OUTCOMES;
            case CHANGES -> INSERT_CHANGES;
            case ALERTS -> INSERT_ALERTS;
            case CASES -> INSERT_CASES;
        };
    }
}
