"""Adds up the JUnit reports that the arguments name, and fails if a test failed or was skipped."""

import re
import sys
from collections import Counter
from xml.etree import ElementTree

MOST_EXPLAINED = 10
LINES_AT_EACH_END = 6
FRAMES = 6
WIDTH = 400


def explanation(trace: str) -> list[str]:
    """Of the exception and each of its causes, both ends of the message and the project's first frames."""
    lines = []
    for link in re.split(r"\n\s*(?=Caused by: |Suppressed: )", trace.strip())[:4]:
        message, *frames = re.split(r"\n\s+at (?=\S+\(.*\)$)", link, flags=re.MULTILINE)
        said = [line for line in message.splitlines() if line.strip()]
        if len(said) > 2 * LINES_AT_EACH_END:
            said[LINES_AT_EACH_END:-LINES_AT_EACH_END] = ["..."]
        lines += said
        lines += ["  at " + frame.splitlines()[0] for frame in frames if frame.startswith("ringwatch.")][:FRAMES]
    return lines


suites = [ElementTree.parse(path).getroot() for path in sys.argv[1:]]
for suite in sorted(suites, key=lambda suite: -float(suite.attrib["time"]))[:20]:
    print(f"{float(suite.attrib['time']):5.0f} s  {suite.attrib['name']}")

counts: Counter[str] = Counter()
for case in (case for suite in suites for case in suite.iter("testcase")):
    failures = [child for child in case if child.tag in {"failure", "error"}]
    result = "failed" if failures else "passed" if case.find("skipped") is None else "skipped"
    counts[result] += 1
    if result != "passed":
        print(f"{result}: {case.attrib['classname']}.{case.attrib['name']}")
    if failures and counts["failed"] <= MOST_EXPLAINED:
        for line in explanation(failures[0].text or failures[0].attrib.get("message", "")):
            print("    " + line[:WIDTH])

print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
sys.exit(counts["passed"] != counts.total())
