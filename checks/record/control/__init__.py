"""Faults and operators' procedures."""
