# Repair: the results
