# Flask-PyMongo's transactions lost their retries

- **Found by** a model-run test of clients.
- **Symptom.** 44 of 200 correct transactions failed with 112 and no label.
- **Cause.** [The check of reruns](rerun-without-saved-changes.md) took every unknown library in a handshake for an object mapper.
- **Fix.** The front lists the libraries that track changes.
- **Test.** `take_no_stateless_library_for_a_mapper`, and the case `connectors.stateless_library_conflict`.
- **Cost.** The reruns of an unlisted mapper are not checked.
- **Second fix.** A model-run check lost saves with Mongoose under an application's own `driverInfo`, and with PHP, whose
  names are separated by slashes. Under Node.js every library but `mongosh` counts as a mapper again, so a stateless one
  there must opt out. Bunnet and ODMantic send no name, and have left the list. The tests are in `driver.rs`.
