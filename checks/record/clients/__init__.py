"""The load of banks, delegates and operators."""
