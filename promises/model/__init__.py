"""A model of casework, written from the manual. It plays random stories on real nodes, and judges them by effect.

`author` makes up the steps, `calls` sends them, and `view` reads what came of them. `story` remembers what the manual
says should follow. `protections`, `second_names`, `effects` and `lawful` are the judges.
"""
