// The API's answers, as far as the console reads them. openapi.json describes them in full.
type Kind = "ring" | "mule" | "near_mule" | "high_risk_flow" | "from_mule" | "reported" | "pass_through" | "report";
type Strength = "strong" | "weak";
type Thing = { kind: "transfer" | "case" | "account" | "customer" | "identifier"; id: string };
type Listing<T> = { items: T[]; complete: boolean; next?: string | null };
type Ground =
  "confirmed_fraud" | "open_case" | "payee_flagged" | "payer_flagged" | "still_checking" | "undone" | "declined";
/** Names the standing that a page showed. */
type Seen = string | number;
type Me = { name: string; role: string; currency: string };
type Action = {
  position: number;
  action: string;
  at?: string;
  by: string;
  why: string;
  counts: boolean;
  case?: string;
  transfer?: string;
  account?: string;
  approved_by?: string;
};
type Page<T> = { items: T[]; next: string };
type Deadline = { expires_at?: string; seconds_left?: number; overdue?: boolean; none_waits?: boolean };

interface Change {
  position: number;
  at: string;
  who: string;
  approved_by?: string | null;
  kind: string;
  what: Record<string, unknown>;
}

type RuleValue = string | number | boolean | null | string[] | { [name: string]: RuleValue };

/** What requests would replace, and the tokens and requests that changes name by id. */
type ChangeContext = {
  me: Me;
  rulesBefore(what: Change["what"]): Record<string, RuleValue> | undefined;
  present?: Map<string, Change["what"] | undefined>;
  origins: Map<string, Change["what"]>;
};

type Payment = Pick<Transfer, "id" | "payer" | "payee" | "amount" | "time">;

interface Trace extends Payment {
  traced: string;
  legs: (Payment & { traced: string })[];
  waiting: Trace["legs"];
  resting: { account: string; amount: string; ended?: string }[];
  complete: boolean;
}

type Approval = Change & {
  id: string;
  role: string;
  approval: string;
  ended_by?: string;
  ended_position?: number;
  obstacle?: string;
  seen?: Seen;
  standing?: Standing | Said;
};

interface Transfer extends Deadline {
  id: string;
  payer: string;
  payee: string;
  amount: string;
  currency: string;
  time: string;
  payee_country: string | null;
  position: number;
  history?: boolean;
  decision?: string;
  reasons?: string[];
  weak_reasons?: string[];
  watched_reasons?: string[];
  decided_at?: string;
  rules_version?: number;
  alerts: { kind: Kind; strength: Strength; case?: string; number: number }[];
  resolution: string | null;
  money: "paid" | "undone" | "waiting";
  outcome?: string;
  returned?: string;
  outcomes?: { outcome: string; at: string; by: string; id?: string; amount?: string; reason?: string }[];
  actions: Action[];
}

/** What people have done, said and asked, on a file's subject and around it. */
interface Said {
  actions: Action[];
  case_actions?: Action[];
  related_actions?: Action[];
  related_complete?: boolean;
  requests?: Approval[];
  related_requests?: Approval[];
}

/** A transfer with all that bears on releasing it. */
interface Standing extends Transfer, Said, ChangedSince {
  seen: Seen;
  cited_by: { case: string; status: string; number: number }[];
  objections: { ground: Ground; text: string }[];
  requests: Approval[];
}

interface ChangedSince {
  flag_changes: string[];
  evidence_changes: string[];
}

interface Preview extends Said, ChangedSince {
  other_cases: string[];
  items: { id: string; position: number; amount: string; spared: string | null }[];
  seen: Seen;
  read_at: number;
  next: string | null;
}

type Timeouts = Listing<Standing & { late_check: string }> & { read_at: number; seen: Seen };

interface Alert {
  kind: Kind;
  strength: Strength;
  number: number;
  amount: string;
  transfers: string[];
  accounts: string[];
  links?: string[];
  made_at: string;
}

interface Exhibit extends Alert {
  watched?: boolean;
  summary: string;
  why_strength: string;
  countries: string[];
  subject: Transfer;
  legs: Transfer[];
}

interface CaseState {
  id: string;
  status: string;
  owner: string | null;
  seen: Seen;
  alert_count: number;
  open_alert_count: number;
}

interface CaseFile extends CaseState, Said {
  flag_changes?: string[];
  closed_through: number;
  confirmed_through: number;
  read_at: number;
  alerts: Exhibit[];
  next: string | null;
}

type Account = {
  account: string;
  customer: string | null;
  bank: string | null;
  country: string | null;
  flags: string[];
};
type Neighbour = Thing & { transfers: number; exact: boolean; mule: boolean; transfer?: Transfer };
type Group = { tie: string; count: number; exact: boolean; items: Neighbour[] };
type Neighbours = Thing & Said & { account?: Account; seen: Seen; groups: Group[] };

type Second = Record<"epoch_second" | "approve" | "review" | "hold" | "timeouts" | "p50_micros" | "p99_micros", number>;

interface NodeHealth {
  id: number;
  problem: string;
  address?: string;
  leader?: boolean;
  writer_lag_nanos?: number;
  edges?: number;
  free_disk_bytes?: number;
}

type Overview = { owed_checks?: number; nodes: NodeHealth[]; end_second: number; seconds: Second[] };

/** One visit to a page. Its signal fires when the page is left or drawn again. */
interface Visit {
  id: string;
  query: URLSearchParams;
  me: Me;
  signal: AbortSignal;
  reload(): void;
}

type Child = Node | string | null | undefined | false;
