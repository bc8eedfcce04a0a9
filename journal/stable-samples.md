# Samples that stay while other endpoints change
