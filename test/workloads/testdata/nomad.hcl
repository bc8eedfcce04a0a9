disable_update_check = true

client {
  cpu_total_compute = 4000
  options = {
    "driver.allowlist" = "raw_exec"
    # These would call the metadata services of clouds.
    "fingerprint.denylist" = "env_aws,env_gce,env_azure,env_digitalocean"
  }
}

plugin "raw_exec" {
  config {
    enabled    = true
    no_cgroups = true
  }
}
