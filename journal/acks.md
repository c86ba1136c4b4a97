# Acks of their own, or in the next request

An ack could ride on the next interval's request, and save a datagram per meter. That variant was not built, so this is an argument, and not a comparison.

- Acks have a lower priority than every report and share exchange, so they use time in which the link is idle. At 150 kbit/s, 400 meters have theirs about 20 s after the total.
- A meter whose unasked report arrives, or whose relay is asked for it, gets no request. It would need one for its ack alone, which costs twice an ack.
- Behind a NAT the fog cannot send a request at all.
- An ack carries the meter's send time and its leader, which it needs before the next close.

What was kept of the idea: one ack covers a run of intervals with the same status, so a backlog needs one per meter, and a request confirms the roster as an ack does.
