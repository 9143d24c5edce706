// The API's answers, as far as the console reads them. openapi.json describes them in full.
type Kind = "ring" | "mule" | "near_mule" | "high_risk_flow" | "report";
type Strength = "strong" | "weak";
type Thing = { kind: "transfer" | "case" | "account" | "customer" | "identifier"; id: string };
type Listing<T> = { items: T[]; complete: boolean };
type Ground = "confirmed_fraud" | "open_case" | "payee_flagged" | "payer_flagged" | "still_checking" | "undone";
type Me = { name: string; role: string; currency: string; cluster: string };
type Action = {
  position: number;
  action: string;
  at?: string;
  by: string;
  why: string;
  counts: boolean;
  case?: string;
  transfer?: string;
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

type RuleValue = string | number | boolean | null;

/** The rules that a request would replace, and the tokens and requests that changes name by id. */
type ChangeContext = { me: Me; rules?: Record<string, RuleValue>; origins: Map<string, Change["what"]> };

type Payment = Pick<Transfer, "id" | "payer" | "payee" | "amount" | "time">;

interface Trace extends Payment {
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
  decided_at?: string;
  rules_version?: number;
  alerts: { kind: Kind; strength: Strength; case?: string; number: number }[];
  resolution: string | null;
  outcome?: string;
  returned?: string;
  outcomes?: { outcome: string; at: string; by: string; id?: string; amount?: string; reason?: string }[];
  actions: Action[];
}

/** How far the log and the alerts had come when a page was read. */
type ReadMark = { read_at: number; alerts_through: number };

/** A transfer with all that bears on releasing it. */
interface Standing extends Transfer, ReadMark, ChangedSince {
  cited_by: { case: string; status: string; number: number }[];
  objections: { ground: Ground; text: string }[];
  requests: Approval[];
  case_actions: Action[];
}

interface ChangedSince {
  flag_changes: string[];
  evidence_changes: string[];
}

interface Preview extends ChangedSince {
  other_cases: string[];
  items: { position: number; amount: string; spared: string | null }[];
  actions: Action[];
  read_at: number;
  next: string | null;
}

type Timeouts = Listing<Standing & { late_check: string }> & { read_at: number; checked_through: number };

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
  seen: number;
  alert_count: number;
  open_alert_count: number;
}

interface CaseFile extends CaseState {
  alerts_through: number;
  closed_through: number;
  confirmed_through: number;
  read_at: number;
  actions: Action[];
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
type Neighbours = Thing & { account?: Account; seen: number; actions: Action[]; groups: Group[] };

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
