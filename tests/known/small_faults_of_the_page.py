"""Promise H4: the web page shows the queue, the machines and the users as they are.

The controls are the search in its own case, and the page that was open during the revocation,
which says why in words.
"""

import time

import numpy as np
from own_cluster import Cluster, command, finish, judge, until
from web_page import Page

import ebbtide as eb

cluster = Cluster(memory="2040MiB")
ada, bob = cluster.grant("ada"), cluster.grant("bob")


def endless(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda u, n: np.sin(u) + 0.1, inputs["x"][...], 10_000_000))


def submit(user, x):
    return eb.submit(
        endless, {"x": np.full(10_000, x)}, forward=True, interpret=True, cluster=user.file
    )


submit(ada, 1.0).cancel()
job, _ = (submit(user, 2.0).id for user in (ada, bob))
assert until(lambda: ada.ask("GET", f"/v1/jobs/{job}")[1]["stage"] == "Running", 30)
page = Page(cluster.operator)


def search():
    return page.driver.find_element("css selector", "input[type=search]")


failed = [
    text for text in page.open("jobs", "tbody tr").texts("button") if text.startswith("Failed")
]
judge("with one job cancelled, and none failed", "Failed 0", failed, "Failed 1" not in failed)
search().send_keys("bob")
assert until(lambda: len(page.rows()) == 1, 10)
page.driver.execute_script("document.querySelector('tbody a').click()")
assert until(lambda: page.texts("main h1"), 10)
page.driver.back()
assert until(page.rows, 10)
judge("the search, after Back", "bob", repr(kept := search().get_attribute("value")), kept == "bob")

for what, word in {
    "control: machines that match": "leader",
    "machines that match": "Leader",
}.items():
    page.open("machines", "tbody tr")
    search().send_keys(word)
    time.sleep(2)
    judge(f"{what} `{word}`", 1, found := len(page.texts("tbody tr")), found == 1)
memory = page.open("machines").figures()["Memory reserved"].split("of ")[1]
judge("a machine's 2,040 MiB", "2 GiB, or 1.99", memory, memory != "1.9 GiB")
parts = {
    row["User"]: int(row["Part of the cluster"].rstrip("%"))
    for row in page.open("users", "tbody tr").rows()
}
judge("users' parts of the cluster", "at most 100% in all", parts, sum(parts.values()) <= 100)

page = Page(bob).open("jobs")
command("revoke", "bob", "--cluster", cluster.file).check_returncode()
assert until(lambda: not page.texts("dl"), 10)
judge(
    "control: an open page after `revoke`",
    "a sentence",
    said := page.texts("main")[0],
    "{" not in said,
)
page.driver.refresh()
time.sleep(1)
judge("the same after a reload", "a sentence", said := page.texts("body")[0], "{" not in said)
finish()
