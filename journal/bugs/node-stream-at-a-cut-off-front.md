# A change stream of Node.js ended when one of two fronts was cut off

- **Found by** a model-run test of drivers under faults.
- **Symptom.** 6 of the 10 streams on that front ended with 133. PyMongo's 7 continued.
- **Cause.** The resumable error was 133, which does not change a driver's choice of fronts. Node.js had not yet measured the delayed
  `hello`, so it sent its only resumption to either front.
- **Fix.** A front that reaches no region gives a stream 91 with the same label, after which the driver avoids it. Rejected: sending that
  after 2 s, as for reads. A stream with only one front would then end in outages of 5 to 8 s, which it survives now.
- **Test.** `test_node_stream_resumes_on_the_other_front`.
- **Cost.** The driver closes its connections to that front.
