# Towards 60,000 a second at full size

## The first question for many machines

All our figures from many machines are of the `strict` policy, at 42,000 a second or less, and from one client. One machine cannot show what tunnels, wake-ups and four cores cost.
So before rebuilding: where do the processors and the timeouts go at 60,000 a second under the `graded` default, on 33 + 5 machines? A tenth of the data answers that in a quarter of an hour.
