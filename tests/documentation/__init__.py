"""The examples, references and known limits of the manual."""
