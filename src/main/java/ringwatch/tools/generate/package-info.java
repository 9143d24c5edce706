/**
 * The workload {@code meridian}: a payment network with planted fraud, made from a seed and a scale. Every row is a pure
 * function of its index, so any range can be made alone, on any machine, and comes out the same.
 *
 * <h2>The workload at scale 1</h2>
 *
 * <ul>
 *   <li>Accounts: 200 million IBANs at 40 banks. 0.5% are merchants, 1% businesses and the rest people, with activity by Zipf laws
 *       of 0.9, 0.75 and 0.5. 1% are in a high-risk country. One person's account in ten is its customer's second.
 *   <li>Identifiers: 60 million. 96% are shared by 2 or 3 customers, and 30 by 10,000.
 *   <li>History: 1.5 billion transfers in the 90 days before 1 October 2026, in no order of time. People pay 81%, businesses 16% and
 *       merchants 3%. Merchants receive 28%, businesses 12%, and a person's seven contacts 30% of what people pay.
 *   <li>Amounts: log-normal with sigma 1.4. The median is 80, but 45 from a person to a merchant and 300 from a business or
 *       merchant. A quarter are round, and 15% repeat one of the payer's three usual amounts.
 *   <li>Hubs: a payroll processor with 2 million transfers each way, and eight providers that pass money on, with 100,000 to 2
 *       million. They shrink only below scale 0.05.
 *   <li>Flags: 20,000 mules, in networks of four that are joined by transfers and a device. Hubs, merchants and businesses are
 *       exempt, but for every tenth of the 500 busiest merchants and of the 500 busiest businesses.
 *   <li>Live traffic: like history, but 20% touch a hub, 5% are 1 s to 1 h late, and 0.1% are resends. It has no end. Its times
 *       advance 33 µs a transfer, at whatever rate it is sent.
 * </ul>
 *
 * <h2>Plants</h2>
 *
 * <p>Each block of 1,000 live transfers has a ring, a near miss with one flaw, a chain into a high-risk country, and a payment to or
 * near a mule.
 *
 * <p>{@code planted.csv} has a row for each plant: {@code kind}, {@code shape}, {@code transfers} (its legs), {@code judged} (the
 * transfers whose answer is known, if {@code live.csv} is submitted in order), and {@code must_give} or {@code must_not_give}. It
 * does not list all that a cluster flags, since hubs also close rings by accident.
 *
 * <p>With {@code --evasive} the history is the same, but further plants take the places and ids of everyday live transfers. So a
 * cluster must get only one kind of {@code live.csv}.
 */
@NullMarked
package ringwatch.tools.generate;

import org.jspecify.annotations.NullMarked;
