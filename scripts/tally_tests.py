"""Adds up the JUnit reports that the arguments name, and fails if a test failed or was skipped."""

import sys
from collections import Counter
from xml.etree import ElementTree

suites = [ElementTree.parse(path).getroot() for path in sys.argv[1:]]
for suite in sorted(suites, key=lambda suite: -float(suite.attrib["time"]))[:20]:
    print(f"{float(suite.attrib['time']):5.0f} s  {suite.attrib['name']}")

counts: Counter[str] = Counter()
for case in (case for suite in suites for case in suite.iter("testcase")):
    marks = {child.tag for child in case}
    result = "failed" if marks & {"failure", "error"} else "skipped" if "skipped" in marks else "passed"
    counts[result] += 1
    if result != "passed":
        print(f"{result}: {case.attrib['classname']}.{case.attrib['name']}")

print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
sys.exit(counts["passed"] != counts.total())
