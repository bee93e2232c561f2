"""Object mappers and application frameworks, and their reruns of transactions."""
