#!/usr/bin/env python3
import hashlib, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, "journal/scripts/lib")
from core_cluster import *
V = sys.argv[1]
def set_expiry(path, interval):
    first_line, body = open(path, "rb").read().split(b"\n", 1)
    encoded = body[:-32] + bytes([3 << 3] + [interval >> shift & 127 | 128 for shift in (0, 7, 14, 21)] + [interval >> 28])
    open(path, "wb").write(first_line + b"\n" + encoded + hashlib.sha256(encoded).digest())
def run_test(c):
    now = c.get_open_interval
    errors = []
    def attempt(name, f):
        try:
            r = f(); c.log_message(f"{name} -> {(r.stdout+r.stderr).strip() if hasattr(r,'stdout') else (r, c.exceptions)}"); return r
        except CommandError as e:
            c.log_message(f"{name} ERROR {e}"); errors.append(name)
    def sign(cmd, lead=6): return attempt(cmd, lambda: c.sign_proposal(c.plan_proposal(now()+lead, *cmd.split())))
    def change(rows, lead=6, *flags): return attempt(rows[0], lambda: c.sign_proposal(c.plan_change(now()+lead, rows, *flags)))
    def apply(f):
        if f: attempt("apply "+f, lambda: c.apply_signed(f))
        return f
    def moves(src, a, b, dst): return [f"move,{src}-{i},,{dst}," + ("feeder-1,s0" if dst == "pine" else ",") for i in range(a, b+1)]
    def restore(files):
        c.stop_processes(*c.centers, signal_number=signal.SIGKILL)
        for n in c.centers: os.rename(f"deployment/{n}/data", n+"-old")
        time.sleep(1)
        attempt("restore", lambda: c.run_command("center","restore","b.backup","--config","deployment/center-0/config.yaml","--stopped-at",format_time(time.time()),*[f"--rosters={f}" for f in files if f]))
        c.start_nodes(*c.centers)
        c.environment["FOGSUM_TOKEN"] = c.run_command("token","create","t2","--scopes","totals,meters,health").stdout.strip()
    if V.startswith("bf"):
        original = c.sign_proposal
        def initial(p):
            set_expiry(p, c.first_interval+12); c.sign_proposal = original; return original(p)
        c.sign_proposal = initial
    sizes = {"elm": 22, "oak": 12} if V.startswith("bf") else {"elm": 7, "oak": 7} if V.startswith("merge") else {"elm": 13, "oak": 9}
    c.create_deployment(sizes); expected = sum(sizes.values()); F = c.first_interval
    if "restore" in V: c.run_command("backup","create","b.backup")
    split = moves("elm",1,6,"pine"); split2 = moves("elm",1,3,"pine")+moves("oak",1,3,"pine")
    if V in ("bf-in", "bf-out", "bf-both", "bf-late"):
        if V != "bf-both": apply(sign("roster rotate oak", 4))
        c.sleep_until(F+(13 if V == "bf-late" else 7))
        change(moves("elm",1,1,"oak") if V == "bf-out" else moves("oak",1,1,"elm"), 4)
        c.sleep_until(F+16)
        if V == "bf-late": sign("roster renew", 4); c.sleep_intervals(4)
        apply(sign("roster renew"))
        if errors: c.sleep_intervals(5); apply(sign("roster rotate --all"))
    elif V == "two-cancel":
        s = change(split2, 12); apply(change(["retire,elm-12"], 6, "--cancel-scheduled")); expected -= 1; apply(s); c.sleep_intervals(5)
    elif V == "mixed-cancel":
        s = change(split+moves("oak",1,1,"elm"), 12); apply(change(["retire,elm-12"], 6, "--cancel-scheduled")); expected -= 1; apply(s); c.sleep_intervals(5)
    elif V in ("reset-twice", "reset-restore", "reset-one", "reset-twice-restore", "reset-twice-restore-control"):
        s = change(split2 if V == "reset-one" else split, 4); c.sleep_intervals(5); c.rotate_certificate()
        if "twice" in V: sign("roster reset --all", 4); c.sleep_intervals(5)
        r = apply(sign("roster reset elm" if V == "reset-one" else "roster reset --all"))
        if "restore" in V: c.sleep_intervals(7); restore([r] if "control" in V else [s, r])
    elif V == "carry-restore":
        s = change(split, 12); c.rotate_certificate(); r = apply(sign("roster reset --all")); c.sleep_intervals(7); restore([r])
    elif V == "cancel-reset-restore":
        s = change(split, 14); k = apply(change(["retire,elm-12"], 5, "--cancel-scheduled")); expected -= 1
        c.sleep_intervals(6); c.rotate_certificate(); r = apply(sign("roster reset --all")); apply(s); c.sleep_intervals(7); restore([s,k,r])
    elif V == "replan-restore":
        s = change(split, 4); c.sleep_intervals(5); t = apply(change(split)); c.sleep_intervals(7); restore([s,t])
    elif V == "pending-cancel":
        s = change(split, 12); c.rotate_certificate(); apply(sign("roster reset --all --cancel-scheduled")); apply(s); c.sleep_intervals(5)
    elif V == "applied-cancel":
        apply(change(split, 12)); c.rotate_certificate(); apply(sign("roster reset --all --cancel-scheduled")); c.sleep_intervals(5)
    elif V.startswith("merge"):
        m = apply(sign("neighborhood merge elm --into oak", 5 if V in ("merge-past", "merge-soon") else 12))
        c.sleep_intervals(7 if V == "merge-past" else 1); c.rotate_certificate()
        r = apply(sign(f"roster reset {V[6:] if V[6:] in sizes else '--all'} --cancel-scheduled")); c.sleep_intervals(4)
        if "restore" in V: restore([m, r])
    c.sleep_intervals(11)
    def check():
        end = now()-1; rows = c.get_totals(F, end); c.print_totals(rows)
        return [sum(r.get(k) or 0 for (_, i), r in rows.items() if i == end-1) for k in ("enrolled_count", "included_count")]
    a = check(); apply(sign("roster rotate --all", 5)); c.sleep_intervals(8); b = check()
    return bool(errors) or a+b != [expected]*4, f"{a} {b} expected {expected}; errors {errors}"
run_scenario(run_test, interval_s=2, cutoff="800ms", deadline="1500ms")
