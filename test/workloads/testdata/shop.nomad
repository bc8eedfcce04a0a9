variable "directory" {}

job "shop" {
  datacenters = ["dc1"]
  group "shop" {
    count = 2
    network {
      port "http" {}
    }
    service {
      name = "shop"
      port = "http"
      tags = ["traefik.enable=true", "traefik.http.routers.shop.rule=PathPrefix(`/`)"]
      check {
        type     = "tcp"
        interval = "1s"
        timeout  = "1s"
      }
      check {
        type     = "script"
        task     = "shop"
        command  = "/bin/true"
        interval = "1s"
        timeout  = "1s"
      }
      check {
        type     = "http"
        path     = "/metrics"
        interval = "1s"
        timeout  = "1s"
      }
    }
    task "shop" {
      driver = "raw_exec"
      config {
        command = "/usr/bin/python3"
        args    = ["-m", "http.server", "--bind", "127.0.0.1", "--directory", var.directory, "${NOMAD_PORT_http}"]
      }
    }
  }
}
